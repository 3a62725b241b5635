// The browser denies storage to some embedded pages. Nothing is remembered there.

/**
 * @param {string} name
 * @returns {Record<string, any>}
 */
export function readRecord(name) {
  try {
    return { ...JSON.parse(localStorage.getItem(`spillway.${name}`) ?? "{}") };
  } catch {
    return {};
  }
}

/**
 * @param {string} name
 * @param {object} fields Replace those of the same name.
 */
export function updateRecord(name, fields) {
  try {
    localStorage.setItem(`spillway.${name}`, JSON.stringify({ ...readRecord(name), ...fields }));
  } catch {
    // See above.
  }
}
