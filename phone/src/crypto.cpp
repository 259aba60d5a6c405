#include "crypto.h"

#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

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

using Key = std::shared_ptr<EVP_PKEY>;

template <class Make>
Key key_of(Make make, int type, const std::string& raw) {
    Key key(make(type, nullptr, in(raw), raw.size()), EVP_PKEY_free);
    return check(bool(key)), key;
}

std::string public_part(const Key& key) {
    std::string raw(32, 0);
    size_t size_bytes = raw.size();
    check(EVP_PKEY_get_raw_public_key(key.get(), out(raw), &size_bytes) == 1);
    return raw;
}

std::string hmac(const std::string& key, const std::string& data) {
    std::string tag(32, 0);
    check(HMAC(EVP_sha256(), key.data(), key.size(), in(data), data.size(), out(tag), nullptr));
    return tag;
}

/// HPKE's LabeledExtract, and its LabeledExpand for up to 32 bytes. libcrypto has HPKE itself only from 3.2.
struct Suite {
    std::string id;

    std::string extract(const std::string& salt, const char* label, const std::string& secret) const {
        return hmac(salt, "HPKE-v1" + id + label + secret);
    }
    std::string expand(const std::string& key, const char* label, const std::string& info,
                       char size_bytes) const {
        return hmac(key, std::string{0, size_bytes} + "HPKE-v1" + id + label + info + '\1')
            .substr(0, size_bytes);
    }
};

std::string gcm_seal(const std::string& key, const std::string& nonce, const std::string& message) {
    std::shared_ptr<EVP_CIPHER_CTX> context(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
    std::string sealed(message.size(), 0), tag(BLOCK_BYTES, 0);
    int count;
    check(context && EVP_EncryptInit_ex(context.get(), EVP_aes_256_gcm(), nullptr, in(key), in(nonce)) &&
          EVP_EncryptUpdate(context.get(), out(sealed), &count, in(message), message.size()) &&
          EVP_EncryptFinal_ex(context.get(), out(tag), &count) &&
          EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_GCM_GET_TAG, tag.size(), tag.data()) == 1);
    return sealed + tag;
}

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
    text.append(-text.size() % 4, '=');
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
    Key key = key_of(EVP_PKEY_new_raw_public_key, EVP_PKEY_ED25519, raw);
    std::shared_ptr<EVP_MD_CTX> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
    check(context && EVP_DigestVerifyInit(context.get(), nullptr, nullptr, nullptr, key.get()) == 1);
    bool holds = EVP_DigestVerify(context.get(), in(signature), signature.size(), in(data), data.size()) == 1;
    ERR_clear_error();  // The app's TLS may share this thread's queue.
    return holds;
}

std::string public_key_of(const std::string& private_key) {
    return public_part(key_of(EVP_PKEY_new_raw_private_key, EVP_PKEY_ED25519, private_key));
}

std::string signature_of(const std::string& private_key, std::string_view data) {
    Key key = key_of(EVP_PKEY_new_raw_private_key, EVP_PKEY_ED25519, private_key);
    std::shared_ptr<EVP_MD_CTX> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
    std::string signature(64, 0);
    size_t size_bytes = signature.size();
    check(context && EVP_DigestSignInit(context.get(), nullptr, nullptr, nullptr, key.get()) == 1 &&
          EVP_DigestSign(context.get(), out(signature), &size_bytes, in(data), data.size()) == 1);
    return signature;
}

std::string random_bytes(size_t count) {
    std::string bytes(count, 0);
    check(RAND_bytes(out(bytes), count) == 1);
    return bytes;
}

std::string hpke_seal(const std::string& public_key, const std::string& info, const std::string& message) {
    Key own = key_of(EVP_PKEY_new_raw_private_key, EVP_PKEY_X25519, random_bytes(32)),
        theirs = key_of(EVP_PKEY_new_raw_public_key, EVP_PKEY_X25519, public_key);
    std::shared_ptr<EVP_PKEY_CTX> context(EVP_PKEY_CTX_new(own.get(), nullptr), EVP_PKEY_CTX_free);
    check(context && EVP_PKEY_derive_init(context.get()) == 1 &&
          EVP_PKEY_derive_set_peer(context.get(), theirs.get()) == 1);
    std::string agreed(32, 0), sent = public_part(own);
    if (size_t size_bytes = agreed.size(); EVP_PKEY_derive(context.get(), out(agreed), &size_bytes) != 1)
        return ERR_clear_error(), "";
    Suite kem{{'K', 'E', 'M', 0, 0x20}}, all{{'H', 'P', 'K', 'E', 0, 0x20, 0, 1, 0, 2}};
    std::string shared =
        kem.expand(kem.extract("", "eae_prk", agreed), "shared_secret", sent + public_key, 32);
    std::string schedule = '\0' + all.extract("", "psk_id_hash", "") + all.extract("", "info_hash", info),
                secret = all.extract(shared, "secret", "");
    return sent + gcm_seal(all.expand(secret, "key", schedule, 32),
                           all.expand(secret, "base_nonce", schedule, 12), message);
}

Keystream::Keystream(const std::string& key, uint64_t start)
    : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
    std::string counter(BLOCK_BYTES, 0);
    for (size_t i = 0; i < 8; i++) counter[BLOCK_BYTES - 1 - i] = char(start / BLOCK_BYTES >> 8 * i);
    check(context_ && EVP_EncryptInit_ex(context_.get(), EVP_aes_256_ctr(), nullptr, in(key), in(counter)));
    (*this)(std::string(start % BLOCK_BYTES, 0));
}

std::string Keystream::operator()(std::string_view sealed) {
    std::string opened(sealed.size(), 0);
    int count;
    check(EVP_EncryptUpdate(context_.get(), out(opened), &count, in(sealed), sealed.size()));
    return opened;
}

}  // namespace layerfold
