// Builds elements. Strings become text nodes and are never parsed as HTML.

/**
 * @typedef {Record<string, string | number>} Attributes
 * @typedef {Node | string} Child
 */

/**
 * @template {Element} T
 * @param {T} element
 * @param {Attributes} attributes
 * @param {Child[]} children
 * @returns {T}
 */
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

/** @type {(tag: string, attributes: Attributes, ...children: Child[]) => HTMLElement} */
export const createHtml = (tag, attributes, ...children) =>
  fillElement(document.createElement(tag), attributes, children);

/** @type {(tag: string, attributes: Attributes, ...children: Child[]) => SVGElement} */
export const createSvg = (tag, attributes, ...children) =>
  fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/** @type {(text: string) => HTMLElement} */
export const createPlaceholder = (text) => createHtml("p", { class: "placeholder" }, text);

/**
 * @param {string} id
 * @returns {HTMLElement}
 */
export function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no element with id ${id}`);
  return element;
}

/**
 * Replaces the children of the element `id` if they differ, which keeps tooltips and selections.
 * @param {string} id
 * @param {Child[]} children
 */
export function setChildren(id, ...children) {
  const element = getElement(id);
  const replacement = /** @type {HTMLElement} */ (element.cloneNode());
  replacement.append(...children);
  if (!replacement.isEqualNode(element)) element.replaceChildren(...replacement.childNodes);
}

/** @type {(value: string | number) => string} */
export const formatInteger = (value) => Number(value).toLocaleString("en-US");

/** @type {(id: string) => string} */
export const abbreviateId = (id) => `${id.slice(0, 10)}…${id.slice(-4)}`;

/** @type {(id: string) => HTMLElement} */
export const createId = (id) => createHtml("code", { title: id }, abbreviateId(id));
