// Formats quantities and builds elements. Text from the API only ever becomes text nodes.

export const formatNumber = (value) => value.toLocaleString("en-US", { maximumFractionDigits: 0 });

export const formatMicroseconds = (value) => (value ? `${(value / 1000).toFixed(2)} ms` : "–");

export function formatBytes(byteCount) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  const index = Math.min(Math.floor(Math.log2(Math.max(byteCount, 1)) / 10), units.length - 1);
  return `${(byteCount / 1024 ** index).toFixed(index ? 1 : 0)} ${units[index]}`;
}

const createElementIn = (namespace) => (tag, attributes, ...children) => {
  const element = document.createElementNS(namespace, tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
};

export const createHtml = createElementIn("http://www.w3.org/1999/xhtml");
export const createSvg = createElementIn("http://www.w3.org/2000/svg");
