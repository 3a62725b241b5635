const HEADER_LENGTH = 8;

/**
 * Returns the contents of the MP4 boxes at path, up to the first malformed one. They share the memory of data.
 * @param {Uint8Array} data
 * @param {string[]} path Box types, such as "moov" and "trak".
 * @returns {Uint8Array[]}
 */
export function findBoxes(data, ...path) {
  const [[type, ...rest], view, boxes] = [path, new DataView(data.buffer, data.byteOffset, data.length), /** @type {Uint8Array[]} */ ([])];
  for (let offset = 0, size; offset + HEADER_LENGTH <= data.length && (size = view.getUint32(offset)) >= HEADER_LENGTH; offset += size) {
    if (String.fromCharCode(...data.subarray(offset + 4, offset + HEADER_LENGTH)) === type) {
      boxes.push(data.subarray(offset + HEADER_LENGTH, offset + size));
    }
  }
  return rest.length === 0 ? boxes : boxes.flatMap((box) => findBoxes(box, ...rest));
}
