//! Instructions for the passes over all validators. AVX-512 has the 64-bit products and comparisons that SSE2 lacks.

#[cfg(target_arch = "x86_64")]
pub fn has_avx512() -> bool {
    is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512dq")
        && is_x86_feature_detected!("avx512vl")
        && is_x86_feature_detected!("popcnt")
}

/// Starts loading `value` into the cache.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    const LINE_BYTES: usize = 64;
    let start = std::ptr::from_ref(value).cast::<i8>();
    for _address in (0..size_of_val(value)).step_by(LINE_BYTES).map(|it| start.wrapping_add(it)) {
        // SAFETY: every x86-64 CPU has the instruction, and it accesses no memory.
        #[cfg(target_arch = "x86_64")]
        #[allow(unsafe_code)]
        unsafe {
            std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(_address)
        };
    }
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
