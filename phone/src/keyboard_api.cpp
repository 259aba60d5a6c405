// The C interface of keyboard.h. No exception passes it.
#include <new>

#include "layerfold/keyboard.h"
#include "suggester.h"

using namespace layerfold;

struct lf_keyboard {
    std::optional<Suggester> suggester;
    std::exception_ptr failure_to_load;

    lf_suggestions result;
    Message message;
    std::vector<Suggestion> found;
};

lf_keyboard* lf_keyboard_new(const OrtApiBase* runtime, const char* path) {
    auto* keyboard = new (std::nothrow) lf_keyboard;
    if (!keyboard) return nullptr;
    try {
        require(path, LF_BAD_ARGUMENT, "the path is NULL");
        keyboard->suggester.emplace(runtime, path);
    } catch (const std::exception&) {
        keyboard->failure_to_load = std::current_exception();
    }
    return keyboard;
}

void lf_keyboard_free(lf_keyboard* keyboard) { delete keyboard; }

const lf_suggestions* lf_suggest(lf_keyboard* keyboard, const char* typed, size_t size_bytes) {
    static constexpr lf_suggestions NO_KEYBOARD{LF_BAD_ARGUMENT, "the keyboard is NULL"};
    if (!keyboard) return &NO_KEYBOARD;
    lf_suggestions& result = keyboard->result = {LF_OK, ""};
    try {
        if (keyboard->failure_to_load) std::rethrow_exception(keyboard->failure_to_load);
        require(typed || !size_bytes, LF_BAD_ARGUMENT, "the text is NULL");
        result.begun_bytes = keyboard->suggester->begun_bytes({typed, size_bytes});
        keyboard->found = keyboard->suggester->suggest({typed, size_bytes}, LF_MOST_SUGGESTIONS);
        for (const Suggestion& each : keyboard->found) {
            result.words[result.count] = each.word.c_str();
            result.chances[result.count++] = each.chance;
        }
    } catch (const std::exception& cause) {
        result = {status_of(cause), keyboard->message = words_of(cause)};
    }
    return &result;
}
