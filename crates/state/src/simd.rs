//! Compiles a loop over validators for AVX-512 too, which has the 64-bit products and comparisons that SSE2 lacks.

#[cfg(target_arch = "x86_64")]
pub fn has_avx512() -> bool {
    is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512dq")
        && is_x86_feature_detected!("avx512vl")
        && is_x86_feature_detected!("popcnt")
}

/// Calls `kernel`. Only the code that is inlined into it uses AVX-512, so mark it `#[inline(always)]`.
#[inline]
pub fn run_vectorized<Output>(kernel: impl FnOnce() -> Output) -> Output {
    #[cfg(target_arch = "x86_64")]
    if has_avx512() {
        #[target_feature(enable = "avx512bw,avx512dq,avx512vl,popcnt")]
        fn run_with_avx512<Output>(kernel: impl FnOnce() -> Output) -> Output {
            kernel()
        }
        // SAFETY: the CPU has the instructions.
        #[allow(unsafe_code)]
        return unsafe { run_with_avx512(kernel) };
    }
    kernel()
}
