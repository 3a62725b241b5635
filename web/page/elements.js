/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * Leaves an unchanged text alone, because a screen reader announces every write to a status element.
 * @param {string} id
 * @param {string} text
 */
export function setText(id, text) {
  if (getElement(id).textContent !== text) {
    getElement(id).textContent = text;
  }
}

export const video = /** @type {HTMLVideoElement} */ (getElement("video"));
