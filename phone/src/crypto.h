// From libcrypto. Keys are 32 bytes, unless their name says hex.
#pragma once
#include <memory>
#include <string>
#include <string_view>

struct evp_cipher_ctx_st;

namespace layerfold {

std::string to_hex(std::string_view bytes);
/// These two give nothing for text that is not valid.
std::string from_hex(std::string_view text);
std::string from_base64(std::string text);

std::string sha256(std::string_view data);
std::string blake3_hex(std::string_view data);
/// By Ed25519.
bool is_signed(const std::string& key_hex, const std::string& signature_hex, std::string_view data);
std::string public_key_of(const std::string& private_key);
std::string signature_of(const std::string& private_key, std::string_view data);
std::string random_bytes(size_t count);
/// RFC 9180's base mode, with X25519, HKDF-SHA256 and AES-256-GCM. Nothing for a key of small order.
std::string hpke_seal(const std::string& public_key, const std::string& info, const std::string& message);

/// AES-256 in counter mode, from byte `start` on.
class Keystream {
  public:
    explicit Keystream(const std::string& key, uint64_t start = 0);
    std::string operator()(std::string_view sealed);

  private:
    std::shared_ptr<evp_cipher_ctx_st> context_;
};

}  // namespace layerfold
