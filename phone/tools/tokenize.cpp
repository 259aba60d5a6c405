// layerfold-tokenize RULES PIECES: for tests. Of each text in its input, ended by the byte 255, it prints the
// tokens and the words' lengths, in a line of JSON.
#include <fstream>
#include <iostream>

#include "json.h"
#include "words.h"

using namespace layerfold;

static std::string content_of(const char* path) {
    std::ifstream file(path);
    return {std::istreambuf_iterator<char>(file), {}};
}

int main(int count, char** arguments) try {
    if (count != 3) throw std::runtime_error("usage: layerfold-tokenize RULES PIECES");
    Tokenizer tokenizer(content_of(arguments[1]), content_of(arguments[2]));
    Words words;
    for (std::string text; getline(std::cin, text, '\xFF');) {
        Tokens tokens = tokenizer.encode(text, true);
        std::cout << Json{{"tokens", tokens}, {"word_lengths", words.lengths(tokens, tokenizer)}} << '\n';
    }
    return 0;
} catch (const std::exception& failure) {
    std::cerr << failure.what() << std::endl;
    return 2;
}
