import javascript from "@eslint/js";
import typescript from "typescript-eslint";

export default [
  javascript.configs.recommended,
  ...typescript.configs.strict,
  { rules: { "@typescript-eslint/explicit-function-return-type": "error" } },
  {
    // The pages have their types in JSDoc, and tsc checks their names against the browser's.
    files: ["crates/api/assets/*.js", "crates/light-client-wasm/page/*.js"],
    rules: { "@typescript-eslint/explicit-function-return-type": "off", "no-undef": "off" },
  },
];
