import js from "@eslint/js";
import globals from "globals";

export default [
  js.configs.recommended,
  {
    languageOptions: { globals: globals.browser },
    rules: { curly: "error", eqeqeq: "error", "max-len": ["error", 125], "prefer-const": "error" },
  },
  { files: ["test/*.js"], languageOptions: { globals: globals.node } },
];
