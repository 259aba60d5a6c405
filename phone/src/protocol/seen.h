// What must not go backward, for each model. layerfold/protocol/model_ids.py says what names and ids are.
#pragma once
#include <cstdint>
#include <map>
#include <string>
#include <vector>

namespace layerfold {

constexpr size_t MOST_OFFERED = 16;

/// Such a name is safe in an address or a path.
bool is_model_name(const std::string&);
std::string name_of(const std::string& name_or_id);
std::string scope_of(const std::string& model_id);
/// What a signed statement ends in.
std::string ending_for(const std::string& model_id);
/// With no name, the first model is meant.
void require_among(const std::string& model_id, const std::vector<std::string>& names);

struct Seen {
    struct Marks {
        uint64_t version = 0, release = 0;
    };
    std::map<std::string, Marks> marks;      ///< By scope.
    std::map<std::string, std::string> ids;  ///< By name, the last that was signed.
    /// By the id of each model that gave a release: the hash of the token under which a namesake then gave
    /// one, or nothing. A release is signed for its token, so one for a later token is no replay.
    std::map<std::string, std::string> left_under;
    std::vector<std::string> homes;  ///< Those that the last check-in's answer named.

    bool has_left(const std::string& model_id, const std::string& token_hash, uint64_t release) const;
    void follow(const std::string& model_id, const std::string& token_hash);
    Marks of(const std::string& model_id) const;
    void note(const std::string& model_id, uint64_t version, uint64_t release = 0);
};

}  // namespace layerfold
