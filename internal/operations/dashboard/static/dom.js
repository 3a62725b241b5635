/** @typedef {Node | string} Child A string becomes text, never markup. */

const svgTags = new Set(["svg", "path"]);

/** @param {string} id */
export const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/**
 * @param {string} tag
 * @param {string | Record<string, string>} attributes a string is the class
 * @param {...Child} children
 */
export function createElement(tag, attributes, ...children) {
  const element = svgTags.has(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(typeof attributes === "string" ? { class: attributes } : attributes)) {
    if (value) element.setAttribute(name, value);
  }
  element.append(...children);
  return element;
}

/**
 * Returns a picture of paths whose coordinates run from 0 to 1,000, stretched to its box.
 * @param {string} label
 * @param {[className: string, data: string][]} paths
 */
export function createPlot(label, paths) {
  const attributes = { viewBox: "0 0 1000 1000", preserveAspectRatio: "none", role: "img", "aria-label": label };
  return createElement("svg", attributes, ...paths.map(([className, d]) => createElement("path", { class: className, d })));
}

/**
 * Makes the children of parent equal to children. Elements are kept where they
 * can be, so that an update does not interrupt a tap, the focus or scrolling.
 * @param {Node} parent
 * @param {Node[]} children
 */
export function patchChildren(parent, children) {
  for (const [index, child] of children.entries()) {
    const current = parent.childNodes[index];
    if (!current) {
      parent.appendChild(child);
    } else if (current.nodeName !== child.nodeName) {
      current.replaceWith(child);
    } else if (current instanceof Element && child instanceof Element) {
      patchAttributes(current, child);
      patchChildren(current, [...child.childNodes]);
    } else if (current.nodeValue !== child.nodeValue) {
      current.nodeValue = child.nodeValue;
    }
  }
  for (const surplus of [...parent.childNodes].slice(children.length)) surplus.remove();
}

/**
 * @param {Element} current
 * @param {Element} expected
 */
function patchAttributes(current, expected) {
  for (const name of current.getAttributeNames()) {
    if (!expected.hasAttribute(name)) current.removeAttribute(name);
  }
  for (const { name, value } of expected.attributes) {
    if (current.getAttribute(name) !== value) current.setAttribute(name, value);
  }
}
