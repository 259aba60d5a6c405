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

    Marks of(const std::string& model_id) const;
    void note(const std::string& model_id, uint64_t version, uint64_t release = 0);
};

}  // namespace layerfold
