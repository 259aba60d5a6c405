#include "onnx_check.h"

#include <algorithm>
#include <cstdint>
#include <initializer_list>

#include "failure.h"
#include "operators.h"

namespace layerfold {
namespace {

using Bytes = std::string_view;

void allow(bool holds, const char* otherwise) {
    if (!holds) throw Failure(LF_UNUSABLE, std::string("an ONNX graph ") + otherwise);
}

Bytes take(Bytes& rest, uint64_t size) {
    allow(size <= rest.size(), "is cut short");
    Bytes taken = rest.substr(0, size);
    rest.remove_prefix(size);
    return taken;
}

uint64_t take_number(Bytes& rest) {
    uint64_t number = 0;
    for (int shift = 0;; shift += 7) {
        allow(shift < 64, "is not ONNX");
        uint8_t byte = take(rest, 1)[0];
        number |= uint64_t(byte & 127) << shift;
        if (byte < 128) return number;
    }
}

/// Walks a message of protocol buffers, and visits the fields that hold bytes or a message.
template <class Visit>
void walk(Bytes rest, std::initializer_list<uint64_t> allowed, Visit visit) {
    enum { NUMBER = 0, SIZED = 2, FOUR_BYTES = 5 };
    while (!rest.empty()) {
        uint64_t key = take_number(rest), field = key >> 3;
        allow(std::count(allowed.begin(), allowed.end(), field),
              "has external data, a subgraph or another part that this library never runs");
        switch (key & 7) {
            case NUMBER: take_number(rest); break;
            case FOUR_BYTES: take(rest, 4); break;
            case SIZED: visit(field, take(rest, take_number(rest))); break;
            default: allow(false, "is not ONNX");
        }
    }
}

void check_tensor(Bytes tensor) {
    enum { DIMS = 1, DATA_TYPE = 2, FLOAT_DATA = 4, INT32_DATA = 5, INT64_DATA = 7, NAME = 8, RAW_DATA = 9 };
    walk(tensor, {DIMS, DATA_TYPE, FLOAT_DATA, INT32_DATA, INT64_DATA, NAME, RAW_DATA},
         [](uint64_t, Bytes) {});
}

void check_attribute(Bytes attribute) {
    enum { NAME = 1, FLOAT = 2, INT = 3, STRING = 4, TENSOR = 5, FLOATS = 7, INTS = 8, TYPE = 20 };
    walk(attribute, {NAME, FLOAT, INT, STRING, TENSOR, FLOATS, INTS, TYPE}, [](uint64_t field, Bytes value) {
        if (field == TENSOR) check_tensor(value);
    });
}

void check_node(Bytes node) {
    enum { INPUT = 1, OUTPUT = 2, OPERATOR = 4, ATTRIBUTE = 5 };
    walk(node, {INPUT, OUTPUT, OPERATOR, ATTRIBUTE}, [](uint64_t field, Bytes value) {
        if (field == ATTRIBUTE) check_attribute(value);
        if (field == OPERATOR)
            allow(std::count(std::begin(OPERATORS), std::end(OPERATORS), value),
                  "has an operator that this library does not know, so the app may need an update");
    });
}

void check_graph(Bytes graph) {
    enum { NODE = 1, NAME = 2, INITIALIZER = 5, INPUT = 11, OUTPUT = 12 };
    walk(graph, {NODE, NAME, INITIALIZER, INPUT, OUTPUT}, [](uint64_t field, Bytes value) {
        if (field == NODE) check_node(value);
        if (field == INITIALIZER) check_tensor(value);
    });
}

OnnxNotes::value_type note_in(Bytes entry) {
    enum { KEY = 1, VALUE = 2 };
    Bytes key, text;
    walk(entry, {KEY, VALUE}, [&](uint64_t field, Bytes value) { (field == KEY ? key : text) = value; });
    return {std::string(key), std::string(text)};
}

}  // namespace

OnnxNotes check_onnx(Bytes model) {
    enum { IR_VERSION = 1, GRAPH = 7, OPSET = 8, METADATA = 14 };
    OnnxNotes notes;
    walk(model, {IR_VERSION, GRAPH, OPSET, METADATA}, [&](uint64_t field, Bytes value) {
        if (field == GRAPH) check_graph(value);
        if (field == METADATA) notes.insert(note_in(value));
    });
    return notes;
}

}  // namespace layerfold
