#include "json.h"

#include <numeric>

namespace layerfold {
namespace {

constexpr size_t MOST_DIMENSIONS = 32, LONGEST_MESSAGE = 300;

struct Unexpected : std::runtime_error {
    using std::runtime_error::runtime_error;
};

}  // namespace

void read_json(const std::string& text, const std::string& what, lf_status status,
               const std::function<void(const Json&)>& read) {
    auto failure = [&](const std::exception& cause) {
        return Failure(status,
                       what + " cannot be used: " + std::string(cause.what()).substr(0, LONGEST_MESSAGE));
    };
    try {
        read(Json::parse(text));  // Parsing and freeing take no stack for depth. Copying would.
    } catch (const Json::exception& cause) {
        throw failure(cause);
    } catch (const Unexpected& cause) {
        throw failure(cause);
    }
}

void expect(bool holds, const std::string& otherwise) {
    if (!holds) throw Unexpected(otherwise);
}

size_t whole(const Json& value, size_t least, size_t most) {
    if (value.is_number_unsigned() && least <= value.get<uint64_t>() && value.get<uint64_t>() <= most)
        return value;
    throw Unexpected("expected a whole number from " + std::to_string(least) + " to " + std::to_string(most));
}

uint64_t serial(const Json& value) {
    expect(value.is_number_unsigned(), "expected a whole number");
    return value;
}

double real(const Json& value, double least, double most) {
    if (value.is_number() && least <= value.get<double>() && value.get<double>() <= most) return value;
    throw Unexpected("expected a number from " + Json(least).dump() + " to " + Json(most).dump());
}

const Json::array_t& list(const Json& value, size_t most) {
    if (value.is_array() && value.size() <= most) return value.get_ref<const Json::array_t&>();
    throw Unexpected("expected a list of at most " + std::to_string(most));
}

Shape shape_of(const Json& value) {
    Shape shape;
    size_t room = MOST_VALUES;
    for (const Json& size : list(value, MOST_DIMENSIONS))
        room /= std::max<size_t>(1, shape.emplace_back(whole(size, 0, room)));
    return shape;
}

const Json& optional(const Json& object, const char* key) {
    static const Json null;
    auto found = object.find(key);
    return found == object.end() ? null : *found;
}

std::string optional_text(const Json& object, const char* key) {
    return optional(object, key).is_null() ? "" : object.at(key).get<std::string>();
}

std::string text_of(const Json& value) { return value.dump(-1, ' ', false, Json::error_handler_t::replace); }

size_t count_of(const Shape& shape) {
    return std::accumulate(shape.begin(), shape.end(), size_t{1}, std::multiplies<>());
}

}  // namespace layerfold
