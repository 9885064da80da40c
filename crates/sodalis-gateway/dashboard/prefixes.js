// Parses the addresses and prefixes that a user types.

const IPV4_MAPPED = /^\[::ffff:([\da-f]+):([\da-f]+)\]$/;
const IPV4_MAPPED_LENGTH = 96;

/**
 * Returns the same `address` and `length` for every spelling of a prefix, or `undefined` for other text.
 * @param {string} text
 */
export function parsePrefix(text) {
  const [, address = "", lengthText] = /^([\da-f:.]+)(?:\/(\d+))?$/i.exec(text.trim()) ?? [];
  if (/^\d+(\.\d+){3}$/.test(address)) {
    return { address, length: Number(lengthText ?? 32), isIpv6: false };
  }
  const url = `http://[${address}]`;
  if (!URL.canParse(url)) {
    return undefined;
  }
  const [{ hostname }, length] = [new URL(url), Number(lengthText ?? 128)];
  const words = IPV4_MAPPED.exec(hostname)?.slice(1).map((word) => parseInt(word, 16));
  if (words && length >= IPV4_MAPPED_LENGTH) {
    const octets = words.flatMap((word) => [word >> 8, word & 255]);
    return { address: octets.join("."), length: length - IPV4_MAPPED_LENGTH, isIpv6: false };
  }
  return { address: hostname.slice(1, -1), length, isIpv6: true };
}
