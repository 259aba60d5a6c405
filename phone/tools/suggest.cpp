// layerfold-suggest RUNTIME MODEL [TEXT...]: prints the likeliest words after each text, in a line of JSON.
//
// With no text it reads texts from its input, each ended by a zero byte. A last line has what Linux counted.
#include <layerfold/keyboard.h>

#include <chrono>
#include <iostream>
#include <memory>

#include "task.h"

static bool print(lf_keyboard* keyboard, const std::string& typed) {
    auto began = std::chrono::steady_clock::now();
    const lf_suggestions& found = *lf_suggest(keyboard, typed.data(), typed.size());
    std::chrono::duration<double> taken = std::chrono::steady_clock::now() - began;
    Json line{{"words", std::vector(found.words, found.words + found.count)},
              {"chances", std::vector(found.chances, found.chances + found.count)},
              {"begun_bytes", found.begun_bytes},
              {"seconds", taken.count()}};
    if (found.status) line = {{"status", lf_status_name(found.status)}, {"message", found.message}};
    std::cout << line << std::endl;
    return !found.status;
}

int main(int count, char** arguments) try {
    if (count < 3) throw std::runtime_error("usage: layerfold-suggest RUNTIME MODEL [TEXT...]");
    std::unique_ptr<lf_keyboard, decltype(&lf_keyboard_free)> keyboard(
        lf_keyboard_new(runtime_at(arguments[1]), arguments[2]), lf_keyboard_free);
    bool is_ok = true;
    for (int i = 3; i < count; i++) is_ok &= print(keyboard.get(), arguments[i]);
    if (count > 3) return !is_ok;
    for (std::string typed; getline(std::cin, typed, '\0');) is_ok &= print(keyboard.get(), typed);
    print_with_costs(Json::object());
    return !is_ok;
} catch (const std::exception& failure) {
    std::cerr << failure.what() << std::endl;
    return 2;
}
