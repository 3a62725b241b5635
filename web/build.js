// Builds the npm package into dist/package, and the page, with compressed copies, into dist/site. It needs Go.
import { execFileSync } from "node:child_process";
import { cpSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { promisify } from "node:util";
import { brotliCompress, constants, gzip } from "node:zlib";
import { build } from "esbuild";

/** The highest quality takes about 15 s for the WebAssembly module, once per build. */
const BROTLI_OPTIONS = { params: { [constants.BROTLI_PARAM_QUALITY]: 11, [constants.BROTLI_PARAM_LGWIN]: 24 } };

process.chdir(import.meta.dirname);
rmSync("dist", { recursive: true, force: true });
const goRoot = execFileSync("go", ["env", "GOROOT"], { encoding: "utf8" }).trim();
execFileSync("go", ["build", "-trimpath", "-ldflags=-s -w", "-o", "dist/package/viewer.wasm", "./wasm"], {
  env: { ...process.env, GOOS: "js", GOARCH: "wasm" },
  stdio: "inherit",
});

const common = { bundle: true, format: "esm", target: "es2021", logLevel: "warning" };
await build({ ...common, entryPoints: ["src/workers/transport-worker.js"], outdir: "dist/package", minify: true });
await build({ ...common, entryPoints: ["src/workers/viewer-worker.js"], outdir: "dist/package", minify: true, inject: [`${goRoot}/lib/wasm/wasm_exec.js`] });
cpSync("dist/package", "dist/site/page", { recursive: true });
await build({ ...common, entryPoints: ["src/index.js"], outdir: "dist/package", external: ["hls.js"] });
// hls.js is a file of its own, so that the join does not wait for its download or its parsing.
await build({ ...common, entryPoints: ["page/main.js", "page/style.css"], outdir: "dist/site/page", minify: true, splitting: true, chunkNames: "[name]" });

for (const name of readdirSync("dist/site/page")) {
  const path = `dist/site/page/${name}`;
  const content = readFileSync(path);
  promisify(brotliCompress)(content, BROTLI_OPTIONS).then((compressed) => writeFileSync(`${path}.br`, compressed));
  promisify(gzip)(content, { level: 9 }).then((compressed) => writeFileSync(`${path}.gz`, compressed));
}
const preload = '  <link rel="modulepreload" href="BUILD_ID/page/hls.js" />\n  </head>';
writeFileSync("dist/site/page/index.html", readFileSync("page/index.html", "utf8").replace("</head>", preload));
