// Builds and updates DOM nodes. No function here parses markup, so text from the cluster stays text.

/** @typedef {Record<string, string | number | boolean | null | undefined>} Attributes */

/** @param {Content} content @returns {(Node | string)[]} */
function flattenContent(content) {
  const items = /** @type {any[]} */ ([content]).flat(Infinity);
  return items.filter((item) => item !== null && item !== undefined && item !== false);
}

/** @template {Element} E @param {E} element @param {Attributes} attributes @param {Content} content */
function initializeElement(element, attributes, content) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== null && value !== undefined && value !== false) {
      element.setAttribute(name, value === true ? "" : String(value));
    }
  }
  element.append(...flattenContent(content));
  return element;
}

/** @template {keyof HTMLElementTagNameMap} T @param {T} tag @param {Attributes} attributes @param {...Content} content */
export function createElement(tag, attributes = {}, ...content) {
  return initializeElement(document.createElement(tag), attributes, content);
}

/** @param {string} tag @param {Attributes} attributes @param {...Content} content */
export function createSvgElement(tag, attributes, ...content) {
  return initializeElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, content);
}

/** @param {Element} container @param {Content} content */
export function replaceContent(container, content) {
  container.replaceChildren(...flattenContent(content));
}

/**
 * Replaces only the nodes that differ, so that polling preserves focus and text selection. An equal node keeps its old
 * listeners: a button whose action depends on its row must name the row in its label.
 * @param {Element} container @param {Content} content
 */
export function patchContent(container, content) {
  const updated = /** @type {Element} */ (container.cloneNode());
  replaceContent(updated, content);
  /** @type {[Element, Element][]} */
  const pairs = [[container, updated]];
  for (const [oldParent, newParent] of pairs) {
    const oldNodes = [...oldParent.childNodes];
    const newNodes = [...newParent.childNodes];
    oldNodes.slice(newNodes.length).forEach((node) => node.remove());
    newNodes.forEach((node, index) => {
      const oldNode = oldNodes[index];
      if (oldNode === undefined) {
        oldParent.append(node);
      } else if (node instanceof Element && node.cloneNode().isEqualNode(oldNode.cloneNode())) {
        pairs.push([/** @type {Element} */ (oldNode), node]);
      } else if (!node.isEqualNode(oldNode)) {
        oldNode.replaceWith(node);
      }
    });
  }
}
