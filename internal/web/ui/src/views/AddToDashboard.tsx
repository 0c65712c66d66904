import {useState} from 'preact/hooks';
import {Dialog, Input, Labelled, Select} from '../components/controls';
import {emptyDashboard, listDashboards, loadDashboard, saveDashboard, searchKinds, type Panel} from '../dashboard';
import {useLoad} from '../hooks';
import {go, rangeChanges, rangeOf, type Link} from '../link';

export function AddToDashboard({link, panel, onClose}: {link: Link; panel: Panel; onClose(): void}) {
  const existing = useLoad([], listDashboards);
  const [name, setName] = useState(link.get('dashboard') ?? '');
  const [draft, setDraft] = useState(panel);
  const save = async () => {
    const dashboard = (await loadDashboard(name)) ?? emptyDashboard;
    const panels = [...dashboard.panels];
    const same = panels.findIndex((other) => other.title === draft.title);
    if (same < 0) {
      panels.push(draft);
    } else if (confirm(`Replace the panel “${draft.title}”?`)) {
      panels[same] = {...draft, width: panels[same].width};
    } else {
      throw new Error('Choose another title.');
    }
    await saveDashboard(name, {...dashboard, panels});
    go({view: 'dashboards', dashboard: name, ...rangeChanges(rangeOf(link))});
  };
  return (
    <Dialog title="Add to a dashboard" action="Save" onSubmit={save} onClose={onClose}>
      <Labelled text="Dashboard, new or existing">
        <Input name="dashboard" list="dashboard-names" value={name} onInput={setName} required />
      </Labelled>
      <datalist id="dashboard-names">
        {existing.value?.map(({name}) => (
          <option value={name} />
        ))}
      </datalist>
      <Labelled text="Title">
        <Input name="title" value={draft.title} onInput={(title) => setDraft({...draft, title})} required />
      </Labelled>
      {draft.kind !== 'sql' && (
        <Labelled text="Show as">
          <Select
            name="kind"
            value={draft.kind}
            options={searchKinds.filter((kind) => kind !== 'top' || draft.search.by)}
            onChange={(kind) => setDraft({...draft, kind: kind as typeof draft.kind})}
          />
        </Labelled>
      )}
    </Dialog>
  );
}
