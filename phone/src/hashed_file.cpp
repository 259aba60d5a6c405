#include "hashed_file.h"

#include "crypto.h"
#include "file.h"

namespace layerfold {

void write_hashed(const std::string& path, const Json& value) {
    std::string text = text_of(value);
    text = blake3_hex(text) + "\n" + text;
    File::replace(path, [&](File& file) { file.write(text.data(), text.size(), 0); });
}

void read_hashed(const std::string& path, const std::string& what, lf_status status,
                 const std::function<void(const Json&)>& read) {
    auto file = File::if_there(path);
    if (!file) return;
    std::string text = file->read(file->size_bytes(), 0);
    if (text[0] != '{') {  // Release 0.5.0 gave its turns no hash.
        std::string rest = text.substr(text.find('\n') + 1);
        require(text.rfind(blake3_hex(rest), 0) == 0, status, what + " are damaged");
        text = rest;
    }
    read_json(text, what, status, read);
}

}  // namespace layerfold
