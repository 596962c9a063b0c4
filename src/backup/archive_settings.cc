#include "backup/archive_settings.h"

namespace tallydb::backup {

SettingDeclarations DeclareSettings(ArchiveSettings& settings) {
  return {
      SETTING(log_archive_directory, TextField),
      SETTING(repository_key_file, TextField),
      SETTING(log_archive_interval_ms, IntegerField, 10),
  };
}

}  // namespace tallydb::backup
