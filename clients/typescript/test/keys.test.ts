import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { keyOf, keysUnder, partsOf } from "../src/index.js";

test("keys of several parts are those of all clients", () => {
  for (const line of readFileSync("../keys.tsv", "utf8").split("\n").slice(1, -1)) {
    const [key, first, ...fields] = line.split("\t") as [string, string, ...string[]];
    const more = fields.map((field) => (field[0] === "n" ? BigInt(field.slice(2)) : field.slice(2)));
    assert.equal(keyOf(first.slice(2), ...more), key);
    assert.deepEqual(keysUnder(first.slice(2), ...more), { prefix: `${key}/` });
    assert.deepEqual(partsOf(key), [first.slice(2), ...more.map((part) => (typeof part === "string" ? part : String(part).padStart(20, "0")))]);
  }
  for (const part of [-1, 1.5, 2 ** 53, 2n ** 64n, "\ud83d"]) assert.throws(() => keyOf("ev", part), { code: "invalid" });
  for (const key of ["100%", "%ff"]) assert.throws(() => partsOf(key), { code: "invalid" });
});

// npm installs from a git URL only what lies at the repository's root.
test("the root's package is this one", () => {
  const [own, root] = ["package.json", "../../package.json"].map((file) => JSON.parse(readFileSync(file, "utf8")));
  for (const field of ["name", "version", "license", "engines", "dependencies"]) assert.deepEqual(root[field], own[field]);
  // It builds no tests, and so needs none of their tools.
  for (const tool of ["typescript", "@types/node"]) assert.equal(root.devDependencies[tool], own.devDependencies[tool]);
  for (const field of ["exports", "types"]) assert.equal(root[field], own[field].replace("./", "./clients/typescript/"));
});
