// Builds src into ../static, which the Go package embeds. With --check it changes
// nothing, and fails if ../static is not what the sources give.
import {build} from 'esbuild';
import fs from 'node:fs';
import path from 'node:path';

const target = '../static';

const {outputFiles, metafile} = await build({
  entryPoints: {app: 'src/main.tsx', editor: 'src/editor.ts', style: 'src/style.css'},
  external: ['./editor.js'],
  outdir: target,
  bundle: true,
  minify: true,
  format: 'esm',
  target: 'es2023',
  loader: {'.woff2': 'file'},
  assetNames: '[name]',
  legalComments: 'none',
  metafile: true,
  write: false,
});

function licences() {
  const folders = Object.keys(metafile.inputs).map((input) => /^node_modules\/(@[^/]+\/)?[^/]+/.exec(input)?.[0]);
  const packages = [...new Set(folders)].filter(Boolean).sort();
  return packages
    .map((folder) => `== ${folder.slice('node_modules/'.length)}\n\n${fs.readFileSync(`${folder}/LICENSE`)}`)
    .join('\n');
}

const files = new Map(outputFiles.map((file) => [path.basename(file.path), Buffer.from(file.contents)]));
files.set('licences.txt', Buffer.from(licences()));
for (const name of ['index.html', 'icon.svg']) {
  files.set(name, fs.readFileSync(`src/${name}`));
}

if (process.argv.includes('--check')) {
  const present = fs.readdirSync(target);
  const isCurrent = (name) => present.includes(name) && files.get(name)?.equals(fs.readFileSync(`${target}/${name}`));
  const outdated = [...new Set([...present, ...files.keys()])].filter((name) => !isCurrent(name));
  if (outdated.length > 0) {
    console.error(`Not current: ${outdated.join(', ')}. Run "npm run build" in internal/web/ui, and commit the result.`);
    process.exit(1);
  }
} else {
  fs.rmSync(target, {recursive: true, force: true});
  fs.mkdirSync(target);
  for (const [name, contents] of files) {
    fs.writeFileSync(`${target}/${name}`, contents);
  }
}
