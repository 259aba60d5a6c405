// From libcrypto, by calls that OpenSSL and BoringSSL share.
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

/// Opens a sealed file from byte `start` on.
class Opener {
  public:
    Opener(const std::string& name, uint64_t start);
    std::string operator()(std::string_view sealed);

  private:
    std::shared_ptr<evp_cipher_ctx_st> context_;
};

}  // namespace layerfold
