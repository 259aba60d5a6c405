#include "crypto.h"

#include <openssl/err.h>
#include <openssl/evp.h>

#include <algorithm>

#include "blake3.h"
#include "failure.h"

namespace layerfold {
namespace {

constexpr std::string_view DIGITS = "0123456789abcdef";
constexpr size_t BLOCK_BYTES = 16;

const uint8_t* in(std::string_view text) { return reinterpret_cast<const uint8_t*>(text.data()); }
uint8_t* out(std::string& text) { return reinterpret_cast<uint8_t*>(text.data()); }
void check(bool holds) { require(holds, LF_RUNTIME, "libcrypto failed"); }

}  // namespace

std::string to_hex(std::string_view bytes) {
    std::string text;
    for (uint8_t byte : bytes) text += {DIGITS[byte >> 4], DIGITS[byte & 15]};
    return text;
}

std::string from_hex(std::string_view text) {
    std::string bytes;
    if (text.size() % 2 || text.find_first_not_of(DIGITS) != text.npos) return bytes;
    for (size_t i = 0; i < text.size(); i += 2)
        bytes += char(DIGITS.find(text[i]) << 4 | DIGITS.find(text[i + 1]));
    return bytes;
}

std::string from_base64(std::string text) {
    std::replace(text.begin(), text.end(), '-', '+');
    std::replace(text.begin(), text.end(), '_', '/');
    std::string bytes(text.size(), 0);
    int count =
        EVP_DecodeBlock(out(bytes), in(text), text.size()) - std::count(text.begin(), text.end(), '=');
    return bytes.substr(0, std::max(count, 0));
}

std::string sha256(std::string_view data) {
    std::string hash(32, 0);
    check(EVP_Digest(data.data(), data.size(), out(hash), nullptr, EVP_sha256(), nullptr));
    return hash;
}

std::string blake3_hex(std::string_view data) { return Blake3().finish(in(data), data.size()); }

bool is_signed(const std::string& key_hex, const std::string& signature_hex, std::string_view data) {
    std::string raw = from_hex(key_hex), signature = from_hex(signature_hex);
    if (raw.size() != 32 || signature.size() != 64) return false;
    std::shared_ptr<EVP_PKEY> key(EVP_PKEY_new_raw_public_key(EVP_PKEY_ED25519, nullptr, in(raw), raw.size()),
                                  EVP_PKEY_free);
    std::shared_ptr<EVP_MD_CTX> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
    check(key && context && EVP_DigestVerifyInit(context.get(), nullptr, nullptr, nullptr, key.get()) == 1);
    bool holds = EVP_DigestVerify(context.get(), in(signature), signature.size(), in(data), data.size()) == 1;
    ERR_clear_error();  // The app's TLS may share this thread's queue.
    return holds;
}

Opener::Opener(const std::string& name, uint64_t start)
    : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
    std::string key = from_hex(blake3_hex("layerfold sealed key 1 " + name)), counter(BLOCK_BYTES, 0);
    for (size_t i = 0; i < 8; i++) counter[BLOCK_BYTES - 1 - i] = char(start / BLOCK_BYTES >> 8 * i);
    check(context_ && EVP_EncryptInit_ex(context_.get(), EVP_aes_256_ctr(), nullptr, in(key), in(counter)));
    (*this)(std::string(start % BLOCK_BYTES, 0));
}

std::string Opener::operator()(std::string_view sealed) {
    std::string opened(sealed.size(), 0);
    int count;
    check(EVP_EncryptUpdate(context_.get(), out(opened), &count, in(sealed), sealed.size()));
    return opened;
}

}  // namespace layerfold
