// One call of lf_turn or lf_fetch_release: the order of its work, and what is saved before each step.
#pragma once
#include "notes.h"
#include "protocol/account.h"
#include "training.h"

namespace layerfold {

class Visit {
  public:
    struct Released {
        uint64_t number, version;
        std::vector<std::pair<std::string, std::string>> paths;
    };

    /// It locks the folder. Without `app_version`, no report is sent.
    Visit(const App&, const std::string& folder, std::optional<std::string> app_version,
          const std::string& token, World&, const Cancellation&);

    Receipt turn(const lf_task&, const OrtApiBase*);
    /// For after `turn`, however it ended.
    double next_turn_s() const;
    Released release(const std::string& precision);

  private:
    Notes loaded(const std::string& cluster) const;
    void save() const;
    void enter(const char* stage);
    void check_in(const lf_task&);
    void make_update(Invited&, lf_task, const OrtApiBase*);
    void compare(Invited&, const Scorer&);
    Receipt upload(const Invited&);
    void end(lf_status, const std::string& reason) noexcept;
    Names kept_files() const;

    World& world_;
    const Cancellation& cancellation_;
    const std::optional<Masking>& masking_;
    Account account_;
    std::optional<std::string> app_version_;
    std::string notes_path_, body_path_;
    std::shared_ptr<File> lock_;
    Folder folder_;
    Notes notes_;
    Phone phone_;
    bool has_failed_ = false;
};

}  // namespace layerfold
