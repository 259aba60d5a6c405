#include "seen.h"

#include <algorithm>

#include "retry.h"

namespace layerfold {

bool is_model_name(const std::string& name) {
    const char* allowed = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_";
    return name.find_first_not_of("-_") == 0 && name.size() <= 32 &&
           name.find_first_not_of(allowed) == name.npos;
}

std::string name_of(const std::string& name_or_id) {
    std::string name = name_or_id.substr(0, name_or_id.find('.'));
    return name.empty() ? "default" : name;
}

std::string scope_of(const std::string& model_id) {
    size_t dot = model_id.find('.');
    return dot == model_id.npos ? "" : model_id.substr(dot + 1);
}

std::string ending_for(const std::string& model_id) {
    return scope_of(model_id).empty() ? "" : " " + model_id;
}

void require_among(const std::string& model_id, const std::vector<std::string>& names) {
    if (names.empty() ? !scope_of(model_id).empty()
                      : !std::count(names.begin(), names.end(), name_of(model_id)))
        throw Verdict(LF_UNSOUND, "the answer is of the model " + model_id + ", which was not asked for");
}

Seen::Marks Seen::of(const std::string& model_id) const {
    auto found = marks.find(scope_of(model_id));
    return found == marks.end() ? Marks() : found->second;
}

bool Seen::has_left(const std::string& model_id, const std::string& token_hash, uint64_t release) const {
    // A restore can bring a deleted model back, and numbers its releases from the time in milliseconds.
    constexpr uint64_t LEAST_RESTORE_JUMP = 1000;
    if (release > of(model_id).release + LEAST_RESTORE_JUMP) return false;
    return left_under.count(model_id) && left_under.at(model_id) == token_hash;
}

void Seen::follow(const std::string& model_id, const std::string& token_hash) {
    for (auto& [other, hash] : left_under)
        if (hash.empty() && name_of(other) == name_of(model_id)) hash = token_hash;
    left_under[model_id].clear();
}

void Seen::note(const std::string& model_id, uint64_t version, uint64_t release) {
    Marks& own = marks[scope_of(model_id)];
    own = {std::max(own.version, version), std::max(own.release, release)};
    ids[name_of(model_id)] = model_id;
}

}  // namespace layerfold
