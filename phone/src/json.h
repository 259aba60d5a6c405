// Reads JSON that anyone may have written.
#pragma once
#include <nlohmann/json.hpp>

#include "failure.h"

namespace layerfold {

using Json = nlohmann::json;
using Shape = std::vector<size_t>;

/// No tensor has more values, so that its bytes can be counted in 32 bits.
constexpr size_t MOST_VALUES = 1000'000'000;

/// Gives the parsed `text` to `read`. Whatever is wrong with it becomes a failure that names `what`.
void read_json(const std::string& text, const std::string& what, lf_status status,
               const std::function<void(const Json&)>& read);

/// These are for use inside `read_json`.
void expect(bool holds, const std::string& otherwise);
size_t whole(const Json& value, size_t least, size_t most);
/// The number of a version or a round, which needs 64 bits on any phone.
uint64_t serial(const Json& value);
double real(const Json& value, double least, double most);
const Json::array_t& list(const Json& value, size_t most);
Shape shape_of(const Json& value);
/// Null if the field is missing.
const Json& optional(const Json& object, const char* key);
std::string optional_text(const Json& object, const char* key);

/// Bytes that are not UTF-8 are replaced.
std::string text_of(const Json& value);

size_t count_of(const Shape& shape);

}  // namespace layerfold
